# Causes before symptoms

## The problem

With one of three hosts down under 12 relays, the dashboard said "26 problems", and listed twelve lines of "no slack". The host
was named nowhere, and nothing said whether users were paid or what to do. With the chain paused, a group of towers was blamed first.

## Options

- **Sort the lines by their text.** No new types, but every new problem needs a pattern, and there is nowhere for an action.
- **Evaluate the alert rules.** They have actions, but need minutes of samples and a query language.
- **Give each problem a kind,** which has a rank, an effect and an action. Chosen: `status` and the dashboard render one `Diagnosis`.

A node that is silent is blamed on the largest place in which all nodes are. Whether users are paid is judged by the relays' leaders,
and not by who answers: a chain whose admin port is closed stops nobody. If no replica answers, the verdict is "cannot tell".

`problems` in `status --json` keeps its lines, in the new order, and a node's line now ends with its host.

## A changed test

`a_cheat_keeps_its_name_after_it_has_forgotten_the_channel` waited for "All is well" once the relay had forgotten its breach. That
clearing was the fault, so the test now requires the line to stay.

## Test builds

Nine tenths of the simulator's tests' time went to the project's own unoptimized code. With its crates at level 1, 24 tests took
6.6 s of CPU in place of 26.2 s (one run each). Building those crates and one test program takes 9 minutes of CPU.

## Sites in scripts

`scenario site-lost --scale 0.3`, first run, at a load of 64 on 32 cores: a clean audit, no miss and no close. The longest wait
as a site was lost was 2,236 ms. As one more replica restarted it was 4,255 ms, against a target of 3,000.
