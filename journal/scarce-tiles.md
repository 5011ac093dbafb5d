# Training on few tiles

## The problem

`rings` and `pairwise` train on a stock of 100 to 700 tiles of most classes, and on unlimited tiles of two. Real runs
drew 25,000 to 198,000 samples where 16,000 well-mixed ones suffice. The first guess was that early rounds without most
classes had damaged the model or the optimizer's state. That was wrong: the cause was replay.

All figures are link-free trials of `shampoo` on `patch_cnn`, with two trainers and 160 samples a round. They are
samples to 0.85, as geometric means of eight seeds. A trial that fails counts as 64,000, and "stalls" means that most
did. "8 × 200" is eight classes with 200 tiles each, and the others with 6,000.

| Tiles | Replay 0.6 | No replay | No replay, shifts | Switch after 2 draws | After 4 |
|---|---|---|---|---|---|
| 10 × 6,000 | 15,900 | 17,100 | | | |
| 8 × 500 | 18,600 | 19,800 | 20,700 | 18,500 | 18,600 |
| 10 × 300 | 20,800 | | 22,900 | 21,500 | 20,300 |
| 8 × 300 | 28,000 | 22,100 | | | |
| 8 × 200 | stalls | 26,500 | 23,200 | 22,000 | 22,100 |
| 8 × 120 | | 49,700 | 27,200 | | |
| 8 × 100 | | | 37,700 | 31,000 | 33,400 |
| 2 × 120 | 26,300 | 20,100 | 20,500 | 20,600 | 23,100 |
| 9 × 600, to 0.88 with 600 a round | 93,900 | 67,000 | | 60,900 | 66,100 |
| 9 × 1,500, likewise | 56,700 | 58,700 | | 55,800 | 56,700 |

Replay does more harm when only some classes are scarce. The likely reason is that a replayed tile may replace a draw of
another class: once the scarce classes are memorized, the high errors are all in the plentiful ones.

## The rule

`training/reuse.py` estimates the draws per tile so far from the round's samples, its trainers' tiles and the round count.
Above two, replay ends and samples are shifted by up to one pixel. The planner and the link-free trials both apply it, so
every policy, the pilot and the ground-training competitor get it. With plentiful tiles nothing changes. It needs no
prediction of the job's length, and the rounds before the switch keep the gain of replay.

By itself, in real runs, it took `rings` from 3,635 to 3,262 s (23 and 24 seeds) and `pairwise` from 7,228 to 6,757 s
(12 seeds). That is less than the table suggests, because the path search then still waited for large stocks.

## What did not help

| Option | Result |
|---|---|
| Weight decay 0.12; 0.3 instead of 0.04, with replay (8 × 200, four seeds) | Best accuracy 0.832; 0.777 instead of 0.841 |
| Weight decay 0.1 without replay | 35,100 instead of 49,700 (8 × 120), but only 5% beside shifts |
| Replay 0.3 (8 × 200) | 43,900 |
| Shifts beside replay (8 × 120) | Stalls at 0.827 |
| Shifts of two pixels | The same as one at 8 × 120. With plentiful tiles they cost 16%. |
| Brightness jitter of 3%; 8%, beside shifts (8 × 120) | 29,500; 31,800 instead of 27,800 |
| A logit margin of 0.5; 1 for scarce classes (8 × 100) | 31,400; 38,400 instead of 37,700. Not adopted: satellites would need the cohort's counts. |

## Rounds without some classes

Samples that 8 × 300 still needs after earlier rounds on a part of the classes (six seeds, with the rule):

| Earlier rounds | None | 60 | 120 | 300 to 400 |
|---|---|---|---|---|
| Nine classes | 19,900 | 13,300 | 7,300 | 11,500 |
| Eight | | 13,800 | 9,800 | 14,700 |
| Six | | 18,700 | | 15,500 |
| Four | | 18,600 | | |

Such rounds never did harm, and with eight or nine classes they do half of the job. Before the rule they gained nothing.
[leader-path.md](leader-path.md#what-changed) uses these figures.
