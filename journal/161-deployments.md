# Deployments

**One plan.** The lab already placed nodes and wrote configs, from a secret that follows from a script's seed. A deployment uses the same
plan with a random secret, and a signing key that does not follow from it. Independent seeds for each node would protect nothing more, since the
operator's folder holds them all; a host gets only derived seeds. The plan has another file name, so `up` and `relays` cannot sign with the wrong key.

**No agent.** Hosts are reached by ssh and run systemd, so the admin interface can stay read-only. Neither can run in a test, so a *rehearsal*
starts the same folders as background processes. The install script is tested with `systemctl`, `useradd` and `chown` stubbed, and the units only by `systemd-analyze verify`.

**Waiting for slack.** "The process answers" is not enough (R17). A node is restarted only while each other member says that it is sound and the
leader has all three in step, and is back only when it answers with a new run number. `up` now uses the same code.

**Order.** I first restarted towers before relays always. That is needed for a new relay, and wrong for a moved tower: until the relays know its
address the group has only two, and restarting one breaks the quorum. I also waited for towers before starting relays, and in a drill one full tower
kept the whole network down. An added tower cannot catch up until its mates restart, so it must not hold their restart up.

**What is refused.**
- *Moving a replica.* Only the leader answers phones, and only it hands out a new directory. A phone that sleeps through the move would never find the moved
  replica while it leads. So a replica keeps its host's name, and a new machine takes the name over.
- *Adding a group of towers,* which the docs advised. A channel's group is its tag modulo the number of groups, so a wallet would ask the wrong towers whether
  its state is the latest (R8). Found by reading, not reproduced.
- *A second move in a group* before the first has copied: three in a row would leave no tower with the records.

**Under load.** 40 command-line wallets paid each other through a restart of all ten nodes, an emptied replica and tower, a moved tower, an added tower and an added relay,
and in another run through a relay's replacement. All 2,004 payments were delivered once, with every balance exact and no close forced (load 60).
One earlier run failed at its start, and then 2 of 75 side by side: ports were taken as free on 127.0.0.1 and used on 127.0.0.3.

**Upgrading from 0.1.0.** Rolling was tried with six wallets paying. The chain, towers and followers went well. Once one leader was new, the relays linked and could not
read each other's frames (95 times), and old wallets were hung up on. Nothing was lost (489 payments), but only because the misread frames failed to decode. The protocol's
version was still 1; it is now 2, and the upgrade stops everything.
