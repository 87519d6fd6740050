# A relay finds out that all its disks are old

**Problem.** With all three disks put back from a copy of five seconds before, a relay served on and called itself well. In a
run of three payments the audit found one that was saved and never ended, and a wrong balance. R17 compares replicas with each other, and
they agreed.

**Who can know.**

| witness | what it misses |
| --- | --- |
| A trunk's peer, with the relay's later revocation secret | An idle trunk; a relay with no peer |
| A phone, with the same | It comes too late. The dangerous phone is the payer that slept while its payment was delivered: its channel has not moved, and it would be told *refunded* |
| The chain | Everything off chain. It is the only one that names the channels that the disks lack |
| A counter that peers keep | A relay with no peer |
| The same counter at towers | Nothing, if one answers. Every relay dials every tower anyway |

All five are built, as each costs little and they fail apart.

**The counter.** One counter for the relay was the first plan. It is wrong: an old relay whose best witness is silent serves on, its
counter passes the lost one, and the proof is gone. A random number for each start mends that, but needs a list of all starts. Instead the relay
stores what it last handed each witness, and hands nothing on a link until that witness has answered. It rises only with a change to a
channel, payment or letter, so a copy that has missed only blocks is not condemned. Only the relay checks it, so it is sealed with a MAC and not signed.

**Silence.** Waiting for every witness lets one dead peer stop a sound relay. Never publishing a silent peer's trunk lets that peer keep
the locks in flight at a restart, since silence is just when a trunk must be published. So any one answer frees all publishing, and with
none the relay serves after 3 s but publishes nothing.

**Telling a start from a failover.** "This process has followed a leader" is not enough: that leader may have died while it was still
asking. The relay stores the last term in which it served, and a replica knows the first term in which it saw a leader.

**A deposed leader** can meet its successor's signatures, and so believe itself old. It cannot commit, so the log and the status wait for the commit.

**What the seeds found.** The first version met no deadline while it waited. In 7 of 4,000 seeds a restart then put a refund off by a block.
It now decides on time and tells nobody yet; if it turns out old, what it decided since the start counts for nothing. In one more, a lone relay
restarted while cut off from every tower, so it could not close over a stalled claim, and refunded in doubt at the expiry. That is the price of
the rule, and the simulator now takes it as a cause for such a refund.
