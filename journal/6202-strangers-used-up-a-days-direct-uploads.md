# Strangers used up a day's direct uploads

K86, from the project's own known issues. With free tickets, strangers took all that a tower accepts directly in a day. A payee whose relay stalled could then not finish its claim.
A tower could not tell a funded channel's ticket from any other.
The relay now tells it, with a grant, and a direct upload draws on that (6200). The bound on records without keys no longer stops such a channel either.
Tests: `many_tickets_cannot_shut_the_direct_route`, `an_older_channel_uploads_directly`, and on a real tower `a_channel_with_a_grant_uploads_directly`.
