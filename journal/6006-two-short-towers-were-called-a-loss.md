# Two short towers were called a loss

**Found by** an independent test of the operator's tools (t3-operator-5). After two towers were added to a group at once, phones said that it had lost records.

**Cause.** A phone hears the first two answers. In a group of four or five, those need not include a tower that acknowledged the record.

**Fix.** The phone cannot know, and now says that the towers may have lost records. It still has the channel renewed, since waiting for a third answer would leave a real loss unnoticed while a tower is down or a relay withholds it.

**Test.** `two_short_towers_of_four_prove_no_loss_but_the_channel_is_renewed`. **Cost.** The relay pays for a splice that may not have been needed.
