# A sentry that began in a stall of the chain never learnt more

Bug: towers 9, the rest

Followers begin to stand sentry when no block has been committed for a while, also in a stall of the chain. They were loaded again only at a new block.
If the relay lost its quorum before one came, the states that it had seen revoked during the stall went unpunished.

A sentry is now loaded again when its replica's log has grown, once it has itself reached a later block. So a mere stall costs no loading.

Test: `a_revocation_from_a_stall_of_the_chain_is_used`. Cost: while a leader commits and cannot see the chain, its followers load their sentries every five blocks.
