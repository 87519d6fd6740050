# Three wrong answers: a relay that was given up, missing advice, and small groups

**Giving up was taken for an answer.** A restored wallet called a retired relay 64 times, and then forgot it. `leave` then succeeded, and the next diary said that it named every channel.
Calling for ever would be simplest, but a host that is gone holds each wake up for 10 s. So the wallet stops calling and remembers that it has no answer.
`leave` calls once more, and neither exits with 0 nor gives its event while the diary does not rule the relay out. A sync fails only while it has found no money and still calls.
The price: with no diary, a restored wallet never finishes `leave` in a network that has removed a relay, though all its money is sent.

**The way out of two lost disks was shown in one state only:** both replicas running empty, and the third answering. An operator whose replicas are down, as they are when their disks die,
read only "start it with its own disk". Now any relay that lacks the stores of half its replicas gets the advice, after the advice to start them. `deploy start` gives it too when it times out.

**`relays drain` failed beside `demo --stay`** for three reasons: the page did not name the temporary folder, the cluster was not marked as ready, and nothing applied changes.
A demo that stays now runs the loop of `up`, and a dashboard puts `--data` into each command that it advises.

**`up` refuses to make a group of under four towers.** No command in the manual of 0.8.0 asked it for one. It still runs an older cluster, and warns.
Scripts keep their small groups: that manual has such commands, and their money is play money.
