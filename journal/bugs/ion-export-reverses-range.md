# An ION export had a range that ended before it began

**Found by** the independent test of the clients, in 11 of 400 random plans. A contact read back with 2 s of light time instead of 1 s.

**Cause.** A contact that adjoins another starts 1 s later. That shift followed the sort on which the ranges rely.

**Fix.** The contacts are sorted again. There is no cost.

**Test.** `tests/constellation/formats/test_contact_formats.py`.
