# Where the main job's time goes

## Question

One machine cannot show which of 88 machines finish last, or why, because its nodes share their cores.
How long does the main job take on separate machines with streams, beside the limit of those machines,
and do they compute, send or wait?

Aggregates of the newest rows collapsed on 64 machines. Seventeen nodes on two cores show which worker pays
for them, but not the rate that 17 machines sustain. Does sending shares to the copies' holders raise it?
