# A warning of the JVM was part of a command's output

**Found by.** The developers (models), from a lead.

**How it showed.** With `-Xmx64m -Xmn128m`, two warnings preceded a command's own standard output, which is JSON for `braid run`.

**Cause.** The JVM logs to standard output by default.

**Fix.** The launcher sends the JVM's own output to standard error, except for nodes.

**Test.** `LauncherIT.jvmWarningIsNotPartOfTheStandardOutput`.

**Cost.** None.
