# After `recover`, the only restore reported that another had taken over

- Found by an independent tester (a model) of the operator's tools. The recovered node had been down since before the restore, so the cluster was empty, and the error did not advise a rerun.
- Cause: `checkCurrent` and `setPhase` took every unexpected state for that of a later run.
- Fix: a state with a lower version, without a run ID or with the run's own ID is the result of a forced election. The run stops as before, names `recover` and advises a rerun.
- Wrong guess: the first version returned `ErrIncomplete`, for which the command states that the cluster refuses applications. That is false here, so the error is an `ErrStateUnknown`.
- Cost: none.
- Tests: `TestRunReportsNoTakeoverAfterLossOfItsWholeState`. `TestRunStopsWritingAfterLossOfItsLoadingState` had expected the false diagnosis, and now expects `errStateLost`.
