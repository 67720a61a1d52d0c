# The command line changed a name that was not UTF-8

**Found by** the independent tester of the operator's tools.

**Symptom.** `rsfu room ban` with `José` in Latin-1, as a spreadsheet exports it, exited with 0 and banned `Jos` followed by U+FFFD. `rsfu token` signed that name. The admin API answers 400 for the same bytes.

**Cause.** kong copies each string argument through JSON, which replaces invalid bytes, before any validation sees it.

**Fix.** `runCommand` refuses such an argument. A mapper for names alone would have left the same change in file names.

The identities `-h`, `--help` and `--version` are taken for flags, and the command then exits with 0. No parser can tell them from flags, so the manual's example now puts `--` before the names, which works.

**Cost.** None: such an argument never reached a command unchanged.

**Test.** `TestArgumentThatIsNotUTF8IsRefused`.
