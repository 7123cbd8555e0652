# `status` printed a command that confirmed an old copy

## Problem

`status` and the refusal of `recover` printed `--confirm-current` with the addresses of all nodes that they could not verify. A node on an old copy is one of those by definition.
A tester pasted the command, lost 20 of 20 acknowledged writes, and read "no acknowledged write is lost". The condition stood in the same sentence, but the command was already complete.

## Options

| option | verdict |
| --- | --- |
| A stronger warning beside the command. | The command can still be pasted. |
| An interactive prompt for each node. | Runbooks are scripts, and would answer it unread. |
| Name no node. | The operator would confirm all of them. |
| Chosen: list the nodes that cannot be verified, apart from the flag, and let the result name each confirmation on which it rests. | The operator writes the argument. |

The result lists only the confirmed nodes without which a group would be lossy. It also says if an interrupted run may have relied on a confirmation, whose nodes the map does not store.

## What remains

A false confirmation still loses writes. A script can copy `unconfirmed_nodes` from `--json`, which the release already had.
