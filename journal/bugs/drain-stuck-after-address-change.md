# A drain that began before a change of `bootstrap_servers` never ended

**Found by** an independent tester (a model).

**Symptom.** The job ran at the new address, but its source stayed on the drained worker.

**Cause.** The preloader was replaced only for an added sink, so it kept asking the old address.

**Fix.** Any change of the job's definition replaces it.

**Test.** `TaskPreloaderTest.newKafkaAddressOutdatesThePreload`.

**Cost.** A preload starts again after an update or a repair. It keeps what is in the disk cache.
