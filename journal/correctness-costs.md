# What the fixes of 0.4.0 cost

Each file `bug-NAME.md` has the cost of its own fix. This entry has their sum.
