# Five seeds with deep reorgs

Five of the last sweep's seven failures followed a deep reorg. All were the wallet's, and no check was changed.

| seeds | cause | fix |
| --- | --- | --- |
| 14068768, 14090577 | A splice went void under a claim that no tower had covered. The wallet waited for amends only while its line was in the void channel. Here the line went back to the old one, whose close was over before the wallet had counted the amends, so the claim ended as *elsewhere* | No close of a line is over while amends for any of its channels are awaited |
| Found by the test for those | Amends counted only as a young coin. A payee that slept for 100 blocks after them waited 130 more, and showed *elsewhere* | Buried coins count too |
| 14032084, 14058180 | A restored wallet's backup had a spliced channel, and not the one before it. The splice went void. The wallet scanned its keys once, when it gave the splice up, and the relay published the old channel 47 or more blocks later. In 14058180 that left the user's whole 1,000,000 unseen | While it keeps a void channel from a backup, the wallet also looks at the 64 keys before that one's |
| 14009749 | A splice confirmed and was undone between two looks, 94 blocks apart. The wallet counted them all as blocks that had left it out, and closed. Losing the chain for 30 blocks could do the same | A look counts for at most 3 blocks |

For the restored wallet, asking for another backup was rejected. In 14032084 it did ask, 45 blocks before the relay gave the splice up,
and it cannot know when to ask again. The keys need no relay.

What is left: more than 64 channels and failed attempts between the two channels. Another restore finds the money.
