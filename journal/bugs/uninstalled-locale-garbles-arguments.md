# A locale that is not installed garbled arguments

**Found by.** An independent tester (a model).

**How it showed.** With `LANG=en_US.UTF-8` in a container, `--set 'city=São Paulo'` stored other text, and `braid get` answered `absent` for
an existing key.

**Cause.** The launcher replaced only the locale names `C` and `POSIX`. If `setlocale` fails, the JVM also decodes its arguments as ASCII.

**Fix.** The launcher asks `locale` whether the environment's locale works. Every command refuses an argument with U+FFFD, which the JVM
substitutes for undecodable bytes.

**Test.** `InstallationIT.argumentIsDecodedUnderALocaleThatIsNotInstalled` and `BraidTest.argumentThatTheJvmCouldNotDecodeIsRefused`.

**Cost.** The launcher starts one more process. A key that really contains U+FFFD needs `--json-keys` and an escape.
