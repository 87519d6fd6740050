# Strangers' pages stopped every splice

K87, from the project's own known issues. Pages never expire. Strangers filled half of a relay's quota for diaries for free, which shut out direct pages, and the rest with funded channels, which stopped splices.
All of a relay's diaries shared one quota.
A funded wallet's diary now has a grant, and each relay a reserve (6200). A channel names one diary, and a further channel adds nothing to that diary's grant. Strangers' pages still never expire, and strangers who pay can still stop openings.
Tests: `an_older_channel_uploads_directly`, `a_channel_has_a_grant_for_one_diary`.
