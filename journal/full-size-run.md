# The main job at full size

## Questions

One machine of 32 cores cannot carry `ten-times` (25,000 headsets, 120 relays) or `thousand-nodes` (1,000 relays), and the simulator has no CPU limit.

1. After the redesigns of signalling and failover, are both on time on real processes, at each site whose machines are not starved by their host?
2. What does a pair cost the relays there, beside 0.2.1 on the same machines, and where does that time go?
3. With the workers that have the least steal time first, so that they get the largest sites: are those sites on time, and what have the member table and the shared socket gained?
4. Does `site-12000` keep its all-call on time once the load test has more than one machine? Do spares become active under `growing-load`?
