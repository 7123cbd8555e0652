# The history checker refused a correct `ErrConditionFailed` of a repeated `Commit`

- Found by one CI run of `TestDeletionHistory`: "a condition or add failed, but was possible".
- In the recorded history, a `PutIf` required an absent key. Its `Commit` began at about 17.689 s and was interrupted. The repeated `Commit` began at 17.695 s and reported the failed condition. The key existed until a deletion whose `Commit` ran from 17.683 s to 17.698 s, and no client saw a timestamp as high as that deletion's before 17.692 s. The condition was therefore false at a point of the first call.
- Cause: a repeated `Commit` returns the outcome of the first, but the checker required the condition to be false during the repetition.
- Fix: the checked interval starts with the interrupted `Commit`. All other failures keep their interval. The product is unchanged.
