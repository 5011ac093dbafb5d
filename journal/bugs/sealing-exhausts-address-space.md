# Sealing the heap exhausted the address space

**Found by** [the review of changed tests](../review-of-changed-tests.md), before any release had `seal_heap`.

**Symptom.** Under `ulimit -s unlimited` and `ulimit -v 16000000`, `run` and `resume` of a job with 4-pixel tiles ended with "Cannot allocate memory".

**Cause.** `seal_heap` allocated blocks until one lay above the heap. glibc maps a large block separately, and with an unlimited stack Linux places
mappings below the heap. The loop then ended only when `malloc` failed. A job with larger tiles passed, probably because freeing a large array raises glibc's threshold for mapping.

**A second defect.** The loop also ended at the first block within two pages of the heap's end, although other blocks could still be free.
That depended on the heap's layout, so the test of sealing failed in 35 of 150 runs.

**Fix.** The loop continues exactly while a block lies within the earlier heap. The test's program then passed 600 of 600 runs.

**Tests.** `tests/base/test_scratch.py`.
