# A delivery was shown with no page

- **Found by** the list of known issues (K79).
- **It showed** when a lying relay had a restored payer take back a payment that the lost phone had shown as *delivered*.
- **Cause.** The phone showed a delivery once its pages had failed four times.
- **Fix.** In an open channel it now waits for the page or for the update that takes the hold. On a slow and busy link, and in a closed channel, it still shows the delivery first.
- **Test.** `no_tower_took_the_last_page`, whose towers now return if the delivery is not shown.
