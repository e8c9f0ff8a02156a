# Where the main job's time goes

## Question

One machine cannot show which of 88 machines finish last, or why, because its nodes share their cores.
How long does the main job take on separate machines with streams, beside the limit of those machines,
and do they compute, send or wait?
