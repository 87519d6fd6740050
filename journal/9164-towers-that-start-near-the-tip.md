# Towers that start near the tip

## The problem

An empty tower read the whole chain before it guarded anybody. That time grows with the network's age, and it comes just when a group is a tower short.

## The design

It now begins `bury_blocks` below the tip. That alone would allow a theft: a relay closes a sleeper's channel, waits until the towers have been replaced, and has the sleeper reveal into a channel that they take for open.

So the chain indexes funding spends by tag, and such a tower answers `Good` for a tag only once the chain has said that no block up to its start spends it. Those blocks are buried, so the answer never ages.

| Question | Choice | What was weighed |
| --- | --- | --- |
| Who says what was spent? | The chain. | A mate's list would make a tower trust another tower, which a group of four must not. |
| Are the answers stored? | No. They are asked for again after each start. | A salvage could keep an answer and lose a spend. |
| What does the asker hear meanwhile? | Nothing, for one round trip to the chain. | `Behind` would send the phone away. It is still the answer for a large upload, or past 1,024 held messages. |
| What of a chain from before the index? | It indexes 5,000 old transactions with each block, and sends new towers to block 0 until it is done. | One pass at the upgrade would stop the chain for a time that grows with its age. |

A tower that has read the chain from block 0 asks nothing. A late one asks when it gets a channel's grant or goes through its shelves, so a payment seldom waits for the answer.

## What stays

A spent tag is still kept for ever by a tower that has seen it. An empty relay still reads the whole chain.
The start has not been timed on a long chain.
