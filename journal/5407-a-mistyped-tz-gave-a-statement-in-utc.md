# A mistyped `TZ` gave a statement in UTC

An independent test of a business's everyday cases saw it. The library falls back on UTC if it cannot read the system's zone. With `TZ` set, that is now an error that names the variable.
Test: `a_statement_refuses_a_mistyped_zone_in_the_environment`.
