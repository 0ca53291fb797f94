# A lost rack with real state, and the full size

## The questions

1. A rack with 300 tasks of 750 MB was lost once among 60 workers, on b6ee4b15, and the topic was 58 s late. What remains of that now that a sink looks its rows up in batches,
   and what does a profile of that moment show? One machine cannot answer this, because it has neither the disk for 225 GB and their copies, nor a network. The shape is that run's: 119 machines with 250 cores.
2. What do the changes that follow from the profile gain, in the same shape?
3. Do P1 to P5 hold with 2,000 workers and 40,000 tasks at 3M events/s, when the lost rack has 750 MB a task? No smaller cluster has 2,000 peers for each source worker.
