# Parallel tests

CI took 49 minutes, because modules and test classes ran one after another while most of them waited for processes.

With eight modules at a time and six JVMs for each, `mvn verify` on f62751a took 9 minutes on a busy machine of 32 cores. The longest
chain is connectors (2:04), server (1:42) and system tests (4:03), since Maven starts a module only after the tests of its dependencies.

| Finding | Change |
| --- | --- |
| `-T0.25C` in `.mvn/maven.config` makes Maven 3.8 fail on 2 cores, where it computes 0 threads. | The README's command has `-T 0.5C`, and a plain `mvn verify` still works. |
| A port looks free while its node starts or is stopped. One test broker lost its ephemeral port to an outgoing connection. | `PortRanges` hands out ports below the ephemeral range in rotation, through a locked file. |
| `UpgradeIT` now starts from f62751a, whose workers drain on SIGTERM and cannot finish once the coordinators are new. | The test kills a node 5 s after SIGTERM, as a service manager would. Its assertions are unchanged. |

On 18f8003, `.ci/run` took 14 min 25 s on 32 saturated cores: 14:03 for JDK 17, 11:57 for JDK 25, 7 minutes for the mutations and 3 for the models, side by side. It has not been run on 2 cores.

## The order of the classes

At release 0.6.0 the system tests take about 4,400 s in all, in eight JVMs. In the file system's order, `StoredSampleIT` started last in one run, and took minutes alone. The classes now start in reverse alphabetical order,
which puts most long ones first. More JVMs were not tried, because these tests have deadlines.
