# Three million events a second on large machines

## The question

The run with 2,000 workers can be afforded once. A cluster's start takes a minute for each 100 machines, and is paid, so that run should have about 250 machines of up to 8 cores, and not 836 small ones.
Nothing has run in that shape. Does one tunnel carry the packets of 12 workers, a source worker or a broker? How many cores and how much disk do Kafka, the producers, the verifiers and the source workers need at 3M events/s
and in a burst of 10M? Does a MinIO cluster work on separate machines? One machine with 32 cores cannot even write that load.

The smallest cluster that answers this has the full load, and the 272 workers from which on sources and rounds behave as they do among 2,000. It has 93 machines and 548 cores.
