# Stolen time moves tasks that are on time

**Found by.** A run of the main job on 60 machines, with 750 MB a task.

**How it showed.** Two or three workers handed all their tasks over, without a fault. Their rows were then up to 18 s late in the topic, until the targets had downloaded them.

**Cause.** Below 128 workers, 50% of stolen time for 6 s relieved a worker, whether or not it delayed anything.

**Fix.** Only a measured delay relieves a worker, and one with stolen time must reach 1 s. [The decision](../moving-slow-sources.md) has the costs.

**Test.** `SlowWorkerTest.stolenTimeMovesNoTaskThatIsOnTime`.
