# One top-up for each letter

A test of the fix in [4821](4821-room-for-one-payee-stranded-another.md) had a relay whose free money was all held for a peer. A payee with 30 small payments had under half of them after 45 s.
The loan beside the trunks fell to nothing, so each splice brought room for one letter. It is now at least a tenth of the relay's money outside phones' channels. No test in the repository has this case.
