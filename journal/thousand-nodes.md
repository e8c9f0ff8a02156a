# 1,000 nodes and twelve pulls on separate machines

## Questions

On one machine, 1,000 nodes share 32 cores, so it can show that pulls are exact, but no latency. Its links are memory copies.

1. Do commands stay within 500 ms beside 31 pulls from 256 nodes, also when a machine is lost? 0.5.0 took 9 to 12 s.
2. Do streams keep their gain over striped Flight on a network, for 64 → 24 and for twelve pulls?
3. What does a machine lost at 90% add to a partitioned and sorted pull?
4. At an eighth of the size, with the same load on each node: why is the count slow, and what does each fix gain?
