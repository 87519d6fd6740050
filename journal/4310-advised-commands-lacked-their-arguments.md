# Advised commands lacked their arguments

- **Found.** By an independent test of the dashboard (DASH-8).
- **Cause.** Advice was fixed text.
- **Fix.** A command names the first site or relay that has the fault.
- **Test.** `a_command_names_its_site_or_relay`.
