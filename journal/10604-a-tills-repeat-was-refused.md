# A till's repeat was refused though its sale was accepted

**Found by** an independent test of the wallet's clients.

**How it showed.** The daemon was killed during `PUT accepted/KEY`. The repeat got the 422 of a used ticket, so the till kept the goods, and the buyer was charged.

**Cause.** The wallet stored the sale, and the office stored its key afterwards.

**Fix.** The key and the answer go into the wallet's own write as a receipt. Each keyed call first copies the last receipt into the office.

**Not chosen.** Storing the key first, as payments do. A payment's id shows whose it is, but an accepted ticket has none: after a kill the till could not tell its own sale from one that somebody had made with that ticket since.

**Test.** `a_sale_is_repeated_under_a_key_that_never_reached_the_office`. **Cost.** One small row in the wallet's file.
