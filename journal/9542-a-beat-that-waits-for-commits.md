# A beat that waits for commits

The beat grew only while its thread waited for a core. In the third full-size run machines ran out of packets with cores idle, and their leaders kept taking up to 65 turns a second.
Whatever a machine is short of, its commits slow down. So a turn now takes two beats while 8 turns await their commits, and three from 12. That begins at commits of about 110 ms. In that run's storm they took about 50.

Two development builds played together once, with sites 200 ms apart. The relays used 24.0 s of CPU for 25.8, the servers made about 13% fewer fsyncs, and a paid payment's commits took 469 ms for 457.
A merchant's backlog fell differently in the two runs, so those are rough. **It was not tried on a machine that is short of packets,** and most of a leader's packets are its phones', which no beat changes.

## Two differences between the lab and a phone

- The lab gave a wallet one turn for each frame, where `Phone` takes in all that waits first. With 2,000 open payments a turn took 4 ms in a development build, so a merchant's verdicts trickled in. The lab now does as the phone does.
  That shortens merchants' waits in the lab and not in the product, so figures from before and after differ by it.
- Its links of frames let a merchant's backlog go in the first flight after any nap. Only the leader that has counted the merchant's bytes allows that, so the lab now notes which replica has answered.
