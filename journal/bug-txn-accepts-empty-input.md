# `primakv txn` reported a commit when its writer had died before `begin`

**Found by** an independent tester (a model) of the command line.

**Symptom.** Empty input exited with 0, and printed `"committed": true` with `--json`. A program that buffers its output and is killed leaves exactly that, even if its script starts with `begin`.

**Cause.** Only the line `begin` made the parser require `commit`.

**First fix.** Input with neither `begin` nor an operation became a usage error. A script without `begin` that was cut between two lines, or within an unquoted value,
still committed its prefix: a pipe reports the same end of input for a writer that has died as for one that has finished.

**Fix.** Every script must end with `commit`, and `begin` is optional. That one rule replaces both earlier checks. The error names the line to add.
A terminal is no exception: after a hangup it also reports the end of input, and a program can write to one, as with `ssh -t`.

**Cost.** Scripts without `commit`, which earlier manuals showed, exit with 2 and change nothing. The previous release refuses `commit` without `begin`, so a script for both needs both.

**Tests.** `TestScriptWhoseWriterDiesBeforeBeginIsRefused` and `TestTruncatedScriptWithoutBeginIsRefused` each failed before their fix.
`TestScriptParsesWithAnyLineEndingAndByteOrderMark` covers CRLF, a byte order mark and a missing final line feed. The scripts of other tests gained a `commit`.
