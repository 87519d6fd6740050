# Flaky tests, and three hangs in the library

## An operator was refused for a passing state

CI once failed as `deploy withdraw` said that its relay was behind the chain. The books come from a replica's store, which hears of a block up to 0.8 s
after the leader, so they named a coin that the last withdrawal had spent. `books` was as stale. `payment`, `deploy stop`, `move-tower`, `add-relay`, and
the steps of relays and groups each took one look as final.

| Option | Verdict |
| --- | --- |
| Repeat the command in the test | Operators would still meet it. |
| Repeat every refused check until `--wait` ends | A true refusal, such as for a dead mate, would take two minutes. |
| **Look again for up to 20 s, but only while the nodes are settling** | Chosen. A silent node or a full tower is still refused at once. |

Nodes are settling if a majority answers but has no leader or is out of step, or if a node that answers lags, is catching up or lacks a link.
Books now wait for the block that was the tip when the command began. A state that only looks like settling, such as a damaged replica, delays its refusal by 20 s.

## A port collision

Nothing holds an added node's ports between `relays add` and its start. Four fixtures of releases were made on 127.0.0.1, where other tests take ports too.
That is the likely cause of one failure of `a_releases_network_gets_a_new_relay`, which was not reproduced. Each copy of a fixture now gets a host of its own.

## The library

[2860](2860-the-app-library-under-test.md) left locks unguarded. Each of these now has a test that hung before.

| The program | Before | Now |
| --- | --- | --- |
| It forks during a read | The child's first read hung. | `Storage` |
| It forks while a thread logs | Within 20 forks a child hung on the log's lock, which Python also takes at exit. | That child has no log. |
| A signal handler runs within the keystore, and calls the wallet | It waited for its own thread. | `Busy` |

A fourth hang is left. Python 3.11's own `os.fork` can hang in the child, in `_PyThreadState_DeleteExcept`, if the logger's thread is just entering Python.
Two runs of up to 300 forks under a flood of lines both met it. Stopping the logger around each fork would lose lines, and hold the fork up for as long as 4 s,
so it was not built. The guide says to set the logger after the fork. It has no test, as it fails only by chance.

## Two faults at once

The table of [2170](2170-two-replicas-as-a-pair.md) was played again on the new log and elections. The group came back in all 2,160 episodes.
That takes ten minutes of CPU, so CI plays each of the 15 pairs once, at the usual delay.

## What was left

`a_slow_link_that_loses_packets_is_topped_up_and_paid_in_time` is expected to fail, and passes if all ten payees are lucky.
In three runs 10 of 30 were in time, so that is rare. It gets likelier as slow links get faster.
