# Payments that follow a payee

A review of the rule for cover pointed out that a payment which follows its payee has no draw at her new relay. In the simulator, 5,000,000 that waited for a payee of a retired relay were never paid if she drew a relay with 3,000,000.

In a plain drain she collects before she leaves. But a forced retirement or an abandonment moves all that waits.

Her last relay now tells her the sum as it greets her. If it is gone, she goes by the tickets and notes that she has accepted. She tells the relay that she asks for a channel, which refuses her if it could not cover that, and she asks another.

**Her word sets nothing aside,** as any stranger could say it. The letters come a few blocks later and are covered from what is free. If other payments took those coins meanwhile, the letters get what comes free before any new payment does. So this narrows the gap to those blocks, and does not close it.

After four refusals she takes any relay. With none she could not use her own money.

Test: `a_payee_that_must_move_goes_to_a_relay_that_can_deliver_what_follows_her`.
