# A line by waiting time did not show a gain

After a jam, `packet_budget.py` at 1.5 paid nobody for 10 s, reached 370 a second 20 s later, and had no backlog after 53 s. By those rates, callers taken in order would have waited at most 27 s after the relief, where some waited 49.

So the port was made to keep the hellos that it turns away, and to take them by how long each said that it had waited. That costs no packet, unlike the tickets of [9133](9133-a-line-at-the-port.md).
An eighth of the turns stayed with callers as they come, against liars. Commit e35cbbf6 has it.

In its one run the backlog lasted over 70 s. A replica was elected 7 s before it had noticed the jam, so it let every phone in, and the network jammed again. That hides the line's own effect,
but the oldest wakes were still paid 27 s after the door began to work. A phone's waiting time starts afresh with any answer, which may be why. It was not kept.

The next try should first give a new leader its limit from the start. For 10 s after the relief, phones' TCP alone fills the network.
