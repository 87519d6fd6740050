# Noticing a hung leader

## Problem

A hung leader closes nothing, so a connected phone must notice the silence. In `leader-paused` the new leader served
after 0.8 s, and phones that woke were paid within 1.7 s. Yet an awake payer waited 2.9, 4.3 and 6.5 s at the three
faults, and a busy merchant up to 4.3 s.

## Causes

1. Each frame sent put the next ping off by its upload time at 16 kbit/s. A phone that said more than that never
   pinged. Now the ping leaves on time, and its deadline allows only for the bytes ahead of it.
2. Each silence doubles a phone's patience, and only 8 idle seconds restored it. A busy phone never has those. Now a
   connection that has lasted 5 s restores it.

The first idle ping also comes after 0.5 s instead of 1 s. Afterwards the payer waited at most 1.6 s, and the merchant 1.5 s.

## What is left

A phone that has been idle for 8 s pings every 8 s, and its first payment after a hang waited 4.9 s in one run and
6.3 s in the other. A killed or cut-off leader closes its connections, and then it waited 0.6 s and 1.4 s.

To meet 2 s, an idle phone would have to ping about once a second. That is eight times the data, which its owner
pays for, and 100,000 pings a second for the network. It was left as it is. An app that knows that it is waiting for a
payment could ask for quick pings.
