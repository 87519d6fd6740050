# A line at the port did not drain a jam

A prototype drained `packet_budget.py` at 1.5 in 22 to 36 s with three changes together: a line at the port, a door that opens by 10 a second and not 3, and phones that open no new path on silence.
Its line could be filled with forged hellos, and its quiet phones shut out networks that block UDP.

The first two were built soundly. A hello that is turned away gets a ticket, and only an address that returns it gets a place. Senders take turns, and idle phones get an eighth of the calls.
Quiet phones were not built: a wallet would have to hear that it is in line, and keep a quick first try by TCP.

Both ran once, side by side, on a very busy machine.

| | overdue 30 s after the relief | 60 s after |
| --- | --- | --- |
| Without | 5,461 | 5,501 |
| The line and the quicker door | 5,999 | 8,914 |

With them the network jammed again 40 s after the relief, at 45,000 packets a second, as in [3161](3161-letting-phones-in-after-a-jam.md) when the rate grew too fast. So neither was kept.
The door cannot open faster until the phones that are in stop answering loss with more packets.
