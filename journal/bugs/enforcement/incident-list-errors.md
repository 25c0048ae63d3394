# Smaller errors in incidents and alerts

**Found by.** Independent testers (models).

**Pages.** Sorted by `end`, they omitted and repeated incidents, since the cursor named an incident whose sort
value moved. It now holds the last final sort value, and the keys of the ongoing incidents already listed. It
grows by a few bytes for each.

**Hold time.** A shorter one missed ongoing incidents, whose hold could only grow. A change now shifts them.

**Webhook.** A reopened incident was behind its cursor. Incidents now have a queue position, which is renewed
when a suppression ends.

**Filters.** A past interval listed ongoing incidents that began after it, and a hopping incident matched its
whole range. Both now need an overlap.

**Counts.** An alert that was divided between an incident and a hop counted in both. It now counts once.

**Extra alert.** One run had one live alert too many, and its record was not kept. Reading gave one cause:
when a channel lost its licence, its alert also listed the neighbours that had already alerted. It no longer
does.

**Tests.** `tests/gateway/test_incident_rules.py`.
