# `demo` left restart markers

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Each run left three files in the runtime directory.

**Cause.** Its nodes used the default `--runtime-dir`.

**Fix.** No node of the demo restarts, so they run without a marker.

**Test.** `TestDemoCreatesNoRestartMarker`.
