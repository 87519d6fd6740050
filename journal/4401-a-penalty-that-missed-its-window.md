# A penalty that missed its window

**Found** by an independent test of deadlines (WAIT-2). A revoked state confirmed just as the chain's leader lost its public link. Two towers ran, and the penalty came 12 blocks after the window.

**Cause, fix and test** are those of [4400](4400-a-chain-leader-that-nobody-reaches.md): the towers now reach the leader through a follower.
