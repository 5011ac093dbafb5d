# The report: static figures and one canvas

## Problem

One offline HTML file must hold figures that can go into a paper, and a map that follows a slider
at 600 satellites and opens at 6,000. Writing it should take about as long as `check`, which it
includes.

## Choices

Only the chosen side of these was built.

- **matplotlib for every chart, no JavaScript chart library.** The page, the SVG and the PDF then
  come from one drawing function, and the command needs no browser. The cost is no zoom or hover
  on charts. Each SVG is an `<img>`, so ids cannot collide and a name cannot become markup.
- **A canvas for the map**, fed with gzip-compressed typed arrays. Positions are keyframes 60 to
  360 s apart, interpolated as unit vectors. Links and sunlight are stored as intervals, so they
  are exact at any slider position.
- **The commit log, not the history.** The log has every scheduled hop and battery level. Only
  the checker parses the history (39 MB here). Utilization is therefore scheduled time.
- **Tile counts on a logarithmic scale** for the label mix. The reference run moves 1.5% of its
  tiles, which stacked class shares would not show.
- **Baselines are forecast when the report is written**, in parallel with the check, so that a
  run does not pay for them.

## Measurements

The machine had 32 cores and a load average of 450 to 800 from other jobs. Each figure is from one
execution, and CPU times are inflated too. Nothing was measured on an idle machine.

The 600-satellite input is a real run of 48 rounds. The 6,000-satellite input is synthetic: that
log replicated ten times onto the contacts of a 75 x 80 constellation, without history or stores.
It sizes the report's own stages, not the check.

| CPU time, `benchmarks/report_stages.py` | 600 | 6,000 |
|---|---|---|
| Imports | 2.0 s | 1.8 s |
| Check | 10.9 s | not measured |
| Forecast of `none` | 0.4 s | 2.7 s |
| Forecast of `full` | 2.0 s | 21.9 s |
| Six figures, each as SVG and PDF | 5.0 s | 9.2 s |
| Log replay, map data, tables and page | 0.3 s | 2.2 s |
| HTML size | 1.3 MB | 5.0 MB |

Under that load `report` took 11.7 and 12.7 s of wall-clock time at 600 satellites, and `check`
alone 6.3 s. At 6,000 it took 23.5 s without a check. The forecast of `full` sets that time; it is
the only stage that grows as fast as the satellite count (11x for 10x).

## A wrong guess: batching canvas paths

I expected one antialiased path with thousands of segments to rasterize in superlinear time, and
stroked links 64 at a time. Frame times in headless Chromium without a GPU, over 41 slider
positions, with a pixel read back to force each frame:

| Median / slowest frame | 600 | 6,000 |
|---|---|---|
| Batches of 64 | 15 / 36 ms | 78 / 111 ms |
| One path | 16 / 43 ms | 76 / 119 ms |

There was no gain, so the batching is gone. The page was ready in 0.7 to 0.9 s at 600 satellites
and 1.0 to 1.4 s at 6,000.

## Not tried

- Starting the check before matplotlib is imported. It would hide part of the import time, but
  every worker would then import matplotlib itself.
- Caching the baseline forecasts in the run directory.

## The first screen, and figures for one column

Tried in a browser as a new user would, the first report did not answer the first questions. It said
"Target of 80% reached" above "Test accuracy 79.7%", and showed a green badge beside a missed target.

| Question | Options | Choice |
|---|---|---|
| Whether moving paid | Run `none` too; compare two point predictions; compare the run with the interval predicted for `none` | The interval. A second run costs more than the report, and point predictions were off by up to 1.7x. Inside the interval, or above it with faults, the page says that one run cannot tell. The interval alone answered "probably not" for a run of 154 s whose own forecast, 90 s, was as wrong as the 88 s for `none`, so the two forecasts must now differ by 1.1x as well. |
| A fault's cost | Repeat the run without it; read its rounds' recovery time and missed updates from the log | The log. It omits later rounds that the fault made necessary, and the caption says so. Overlapping faults share a cost equally, so that the column adds up. |
| Column-width figures | Scale the 10-inch figures (9.5 points become 3.3); render each twice; one panel per figure | One panel of 3.5 inches, for the page and the paper alike. |
| Long tables | All rows as HTML; JSON and a script | JSON, 1,000 rows at a time as the reader scrolls. The label mix has 100,000 rows at 10,000 satellites. |
| Flows on the map | All; the largest; those of one satellite | The 200 largest, and one satellite's on a click. A busy epoch at 600 satellites has 1,863. |
| Equal points in a sweep | Transparency; offsets and unfilled shapes | The latter. Two translucent colours blended into a third setting's. |

## Memory with a large contact table

On 2.5 million contacts and 60 satellites the report peaked at 4,438 MiB (summed PSS). I suspected
the copies of the contacts that each figure's worker received. The three largest processes had about
1,300 MiB each: the map and both forecasts each parsed the CSV. Parsing it once before they fork
gives 1,518 MiB, all of it in the parser. `benchmarks/report_stages.py` was removed with the process
pool that it timed.

## Sentences that disagreed with the tables

| The report said | Cause | Now |
|---|---|---|
| Faults lost 73 updates, but the rounds lacked 82 | It took the larger of two overlapping counts, and ignored a satellite that answered but had no tiles. | One set per round, stored in `rounds.csv` and summed for the sentence. |
| Moving took 175 Wh | That included restorations, but the bytes did not. | `move_energy_wh`. The restoration is a cost of its fault. |
| Tiles moved to 8 satellites, to train with `soap` | That was the first of 79 proposals. | The measured receivers. The proposals are only a table. |
| 9.08 s and 15.6 s are a tie | Two seeds give a wide interval. | "Undecided". A tie needs equal times on every seed. |
| Equal times differ | The offsets chosen above put two equal sloping lines side by side, which reads as a gap. | No offsets. The unfilled shapes suffice. |

## Runs led from orbit

`rounds.csv` could have one row per round or per version. It keeps one per version, because every reader of it
plots or searches the accuracy, which other rounds lack. The API's `epochs` table has the rounds.

A run without faults always ends with a few rounds that never reached the ground: 4 after 17 in a short run of
`fast`. Counting those as abandoned would make every run look faulty, so they are `surplus_round_count`. Their
energy counts: with the bundles, they raised that run from 354 Wh to 451 Wh.

The map's labels are placed greedily at one of four corners, and dropped if none is free. Cutting long names
at 22 characters made settings with a common prefix look equal, so labels wrap and the figure grows.
