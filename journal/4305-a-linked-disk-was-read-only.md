# A linked disk was read-only

- **Found.** By an independent test under real systemd (OUT-2).
- **Cause.** The unit listed `data` beside its own disk. systemd drops a path whose parent has the same mode, before it follows any link.
- **Fix.** A unit lists only its own disk, and the install adds the path that a link leads to. The manual empties a disk without removing its link.
- **Test.** `a_unit_may_write_where_roots_link_leads_and_a_nodes_link_is_refused` reads the installed unit. The fix was not run under real systemd.
