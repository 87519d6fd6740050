# Seven closes, and six older seeds

On 0.8.0, 10 of the 20,000 seeds from 1042930000 fail. Seven close a channel unexpectedly, and none of those loses money.

| Seeds | Cause |
| --- | --- |
| 1042930969, -31579, -32002, -38980, -42903 | A relay restarts whole while over half of its witnesses are down, and so serves nobody until a trunk lock is due (7300) |
| 1042941504 | The same wait, after one leader's crash. That replica restarts during the election, so the new leader cannot tell whether the third has restarted too |
| 1042930870 | The relay loses power between a hello and its answer. The payee, in mid-claim, dials again after 20 s: the handshake's limit of 15 s, and then a pause. Short margins with blocks of 1 s do not allow that long |

**Not changed.** In 1042930969 the waiting relay had only to sign its own lock back, for a peer that agreed with its disks. But that peer is the one who gains if the disks are old: it would hold two signed states of one number.
So the close is the price of not trusting it. With real margins the towers must stay down for over half an hour.

| Older seed | Cause |
| --- | --- |
| 1920006410 | A relay retires before its payer's restore has heard of two deliveries, as in 1042931989 |
| 1920002931 | A reorg of 21 blocks undoes a claim lock's timeout. Towers then take the lock, and the payee still shows *lapsed* |
| 1920003696 | A close's line counts a claim that is still pending, and the payment's line counts it again |
| 1920005439 | A payment that was saved before a breach and two restores has no line |
| 1910001747 | A cheating relay has one payment in two published locks. The payee wins one, is restored with pages missing, and shows the other's timeout as *lapsed* |
| 1910003800 | The simulator's fault. After its move `OlderKind` it seals again each page that a tower sends, even later ones, so the wallet takes its own page for another copy's |
