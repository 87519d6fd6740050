# Checking four replicas and the towers' late start

The work of [9162](9162-four-replicas.md) to [9164](9164-towers-that-start-near-the-tip.md) had been held back, as nobody but its author had read it, and several checks had not been run. A second reader found six faults. None loses a commit.

| Fault | How it showed | Fix |
| --- | --- | --- |
| After a blackout, three of four with slow disks elected nobody. | By reading. A replica that still waits for the fourth asks the others again while there is no leader, and gave up its vote in each term that an answer named. A candidate answers at once, but asks for votes only after its fsync. With 300 ms fsyncs the new test failed at its first seed. | Once it takes part, only an answer that it still awaits costs a vote. |
| A late answer to an earlier round could replace a later one. | By comparing the code with the model, whose answers take no time. | It is dropped, and the highest term of all answers counts. |
| Jitter moved the lead. | With delays of up to 2 s half of the time, 57 of 200 seeds changed leader. With no pings, 29 did. Two long trips in a row had passed for a distance. | A leader is far only if its last four trips were all long, and that counts only against an heir whose last four were all short. |
| A ping took the place of that tick's pulse, and waited with a spared follower's frames. | By reading. | Pings go out last, by themselves. |
| Made-up questions could keep a late tower from checking any real channel. | By reading. They filled every request to the chain. | Only tags with a ticket or a grant are remembered, and they get half of each request. |
| The test of the towers' theft passed without the rule. | The chain's answer came before the disk's. | The test holds the chain back, and now gets `Good` without the rule. |

My first fix for the votes counted only each mate's first answer. The model found two leaders in under a second: an answer that is no good at first can become one of the two later.

## Two old faults behind two lucky seeds

Pings moved the course of the seeded runs, and two tests of three replicas then failed. Both had passed by their seeds.

- **A leader with no chain gave up its hand-over every 5 s,** though its slow heir was gaining, and then proposed all that had waited. So the heir never caught up. That leader serves nobody, so it now waits while the heir gains. Before, 8 of 400 seeds failed, and now none.
- **A new leader stood down in a congested network** whose followers would have waited seven times as long. It hears fewer messages than they do, so it learns later. Followers now tell it their stretch. Before, 29 of 200 seeds changed leader, and now none.

Both tests now run more seeds, and allow no failure.

## The model

A restart can now also forget that the mark has committed. The search runs on several threads.

| Start | Entries, terms, restarts | States | Result |
| --- | --- | --- | --- |
| Four | 1, 2, 2 | 42.7 million | No loss |
| Four | 0, 3, 2 | 11.9 million | No loss |
| Three that grow | 2, 2, 1 | 23.4 million | No loss |
| Three that grow | 1, 2, 2 | 104.2 million | No loss |
| The same, if a lost store may tell of the mark | 1, 2, 2 | | A confirmed entry lost |

So eleven of the twelve rules are each shown to be needed. Without the twelfth, that a lost store does not stand, there is no loss within 0, 3, 2.
It stays for a case that the model lacks: until its mates have restarted, a moved replica's old machine can give an emptied mate an answer that is out of date.
