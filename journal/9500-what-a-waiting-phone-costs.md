# What a waiting phone costs

Two runs at full size fell ([9461](9461-three-round-trips-at-full-size.md) has the first), each because phones that waited sent more than phones that were served.
The rule that was sought: **only a phone that owes a record, or has a deadline, goes round its relay eagerly.** All else is rare, spread out and backed off.

## One phone, in the simulator

24 towers in groups of four, and a round trip of 300 ms. Each cell has the dials of towers, the requests that towers got by either way, and the reads of the chain, in the first minute of a wake.
A payee that is served costs 0; 20; 0. `flows/waiting_phones.rs` holds the counts. The first column is a mean of five seeds, and the second of three.

| the phone waits, as | it has | 52e9eb8c | now |
| --- | --- | --- | --- |
| Its relay is silent | a letter | 2; 0; 1* | 2; 0; 1 |
| All towers are silent | a letter | 32; 32; 1* | 16; 31; 1 |
| | a claim, and no height | 68; 32; 1* | 56; 32; 1 |
| Towers lack the chain | a letter | 24; 68; 1* | **0;** 41; **0** |
| | a claim, and no height | 24; 428; 1* | 24; 104; 1 |
| The chain refuses too | a letter | 24; 68; 32 | **0;** 41; **0** |

\* By R19, and not counted: those phones had fundings that were not yet buried, and read the chain three times for R22.

| change | what it gains |
| --- | --- |
| A group that has said through the relay that it lacks the chain is not dialled | All 24 dials of the fourth row. Those were the 33,000 connections of 9461 |
| Such words put the read of the chain off, by up to 1 to 5 minutes | All of that minute's reads. The words are signed for the phone's challenge, so a relay that stops passing them on has 20 s, as before |
| A chain that refuses is spared like one that is silent | A phone had asked it once a second. A full chain also refuses, by turning its callers out |
| A dial for a mere height waits 2 to 4 s, and each later pause is four times as long | Half of the second row, and 27 dials for 96 in five minutes. If the relay says that it cannot reach the groups, the first dial goes at once |
| A claim with no height pauses for an eighth of its wait so far | It had taken its deadline for near, and was sent four times a second |
| A quiet link's pong has 3 s more | Two lost pings no longer send an idle phone dialling. Not counted by itself |
| TCP starts 3 to 9 s late if the last packet was a datagram | See below |

**A silent group still costs more than a served wake,** and no rule in the phone can mend that. Spreading dials does not lower their rate while wakes keep coming, and a record must go directly after 4 s.
Dialling one tower first was considered: its silence says nothing of its group, so a relay and one dead tower could have led a phone past R14's two groups.

## So the relay holds them

With a site lost and one more machine stalling, over half of the groups lack the three towers that a claim needs. By count a third of all phones then have no group among their first two.
Such a hello now waits in the lobby, where it has no session and owes nothing. This also holds for phones of earlier releases.

Real processes found two faults that the simulator had not. A silent tower's link ends after 6 s, and then counted as newly down, which let the whole crowd in for a second.
And the crowd's return, at 32 a second and 16 more each second, jammed the network by itself. It now begins at 8, and grows by 2 each second while commits are quick.

A review found two more, both against promise 3. At a fixed 2 a second, a relay that alone was cut off from its towers paid 60 of 300 payees in time. The pace now grows after 8 s, and the last of them waits 16.9 s, where 52e9eb8c took about 2.3.
And a phone with wakes of 3 s never got as far as TCP, on a network that had begun to block UDP. A wake in vain now ends the trust. The longest wait in that script is 10.7 s, where it was 1.7.

## Under a budget of packets

`tools/promises/packet_budget.py --trouble`, with 80 wakes a second and a budget of 1.5 times the calm 9,500 packets. Each figure is from one run on a busy machine. The old program was a release build, and the new ones were not.

| what stands still | | the most packets offered a second: meanwhile; after | payments are back at half their rate after | paid a second, from the relief to the end |
| --- | --- | --- | --- | --- |
| All but two towers of each group, for 20 s | 52e9eb8c | 31,700; 52,100 | 45 s | 53 |
| | ab270e15 | **9,600;** 43,600 | **30 s** | **131** |
| The chain, for 35 s | 52e9eb8c | 34,500; 20,400 | 10 s | 199 |
| | ab270e15 | **11,800;** 26,900 | 15 s | 194 |
| Nothing, but the budget is a quarter of the calm rate for 20 s | 52e9eb8c | 31,600; 24,600 | 15 s | 210 |
| | A build shortly before ab270e15 | 24,700; 26,800 | 15 s | 209 |

**While servers stand still, the waiting phones no longer jam the network, and payments resume by themselves. But the return still jams it, and the tool's own test fails for both outages, as it did before:**
the backlog is not gone by the end. Two builds in between, which let only 2 stranded phones a second in, had the network down for longer in two runs of three, as leaders fell in that jam. So single runs differ widely. The audits of five runs in the table were read, and found nothing but waits of over 30 s.

## What stands in the way

- **The return.** A network that has stood still owes a backlog, and at this budget any load over 1.5 times the usual jams it within seconds. The door closes only after 5 s of that, and by then every phone in mid-claim has gone to its towers (R19).
  Phones that were greeted while the chain was out pass no door at all. Holding them in the lobby would pace them, but with no towers' word each would read the chain at 20 s.
- **TCP is late, but not gone.** At the worst of the squeeze, first packets of TCP to relays were still 8,600 of 25,200 a second, and hellos 5,700. TCP is also how a phone reaches a leader that only its followers reach, so a dial does not leave it out.
- **A merchant in mid-claim** when all towers go out still pauses up to 8 s between tries, and a new greeting does not end that pause.
- **A refusal is no cheaper.** A replica with no leader still holds each caller for 10 s. Closing its port would cost two packets for eight, but phones of earlier releases, and any with a claim, would then ask each second.

## A wrong guess

The second run had waits of 15 to 19 s on every server, which began before its site was lost. They were taken for direct dials. But each of the 293 phones that waited over 12 s had one of three relays as its own or its payer's.
All three led on the machine whose disk stalled, and 283 of the waits began in the last two seconds before the loss.
