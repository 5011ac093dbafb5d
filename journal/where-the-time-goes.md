# Where the time goes

## The questions

1. On 32 idle cores, do the processes of the reference run compute or wait, and for what?
2. Does a relay wait behind training steps? Compare short time slices for relays with the present long ones.
3. What breaks first with 2,800 satellites, and with the 10,476 of Starlink, on one such machine?

Each needs one idle machine with 32 cores and 64 GiB.
