# The documentation called Pillow's box filter an average by area

**Found by** the independent test of the clients. `predict` gave another class for 20 of 540 images after each pixel was replicated five times.

**Cause.** The filter gives each source pixel wholly to one result, so 64 to 20 pixels uses boxes of 3 and 4.

**Decision.** The documentation now names the filter. Training, validation and `predict` all use it, so no accuracy is wrong. Exact weights would change the hash of every image,
and so every split, and no earlier model's training images would be recognized.
