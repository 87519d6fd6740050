# Refunds

## The problem

A trader did not know who had paid her. And a refund is a payment, so a repeated command or a restore could make it twice.

## The return address

It takes 101 bytes, which a plain payment cannot spare. So it goes only to a payee whose invoice has a name or an order, and a wallet can withhold it. For any other payment the buyer shows an invoice.
A route back through the payer's relay would need no address, but that relay would have to keep each payer for months.

## Never more than was paid

| option | why not |
| --- | --- |
| A sum in the sale's own record | That record is finished, and the diary would have to tell it again |
| Adding up the history's lines | A restore has only the last 90 to 180 days, and an index can hide a line |
| **Ids that follow from the sale's hash and a number up to 32** | Chosen. A restore gets every id back, and ids have two indexes. If one is known without its amount, the wallet refuses |

All 32 ids are looked up, as a refund that was only queued leaves a gap after a restore.
