# A withdrawal stranded a trader's notes

An independent test of the plan found it. After `withdraw all` at her relay, a trader could not collect the bound notes that she had accepted.

**Cause.** Her relay knew nothing of notes until they had letters.

**Fix.** The buyer's relay states its bound notes before it backs them, and its largest open one. Her relay stores that, and a withdrawal treats it as letters.

**Test.** `a_withdrawal_leaves_a_traders_relay_enough`.
