# One ticket filled a relay's quota

Bug: towers 8

The ticket's quota bounds a shelf, and each new stamp key made another. A tower now opens a shelf for only one stamp key of each tag and uploader. It remembers
that in its cache, not on disk, where a mate's copies could shut the phone out. So a restart, or 200,000 other uploaders, gives a ticket one more shelf.

Test: `one_ticket_cannot_fill_a_relays_quota`. Left (K10): tickets are free, so many still fill it (`many_tickets_cannot_fill_a_relays_quota`). The daily cap on direct uploads
was not built: until relays limit what they forward, it would only give a stranger a cheap way to shut the direct path.
