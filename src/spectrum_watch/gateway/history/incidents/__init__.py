"""Incidents, as a function of the best map of each frame.

- `grouping`: the one pass over maps in frame order. `hopping` and `settings` have its rules, and
  `inputs` is what it reads besides maps.
- `blocks`: runs the pass again over the blocks that recovered maps or area claims have changed.
- `totals`: the pass's output for one incident in one block, which `parts` stores and adds up.
- `ids`: the issued ids. Each names the incident that holds its anchor.
- `actions`: officers' actions, and the states that follow from them.
- `table`: one row per incident, derived from its parts, ids and actions.
- `tracker`: drives all of these in log order.
- `queries`, `cursor`: read them.

See journal/decisions/enforcement/incidents-are-recomputed.md.
"""

from spectrum_watch.gateway.history.incidents.queries import (
    IncidentQuery,
    describe_incidents,
    find_incident,
    list_undelivered,
    load_incident,
    read_incidents,
    resolve_action_id,
    select_levels,
)

__all__ = [
    "IncidentQuery",
    "describe_incidents",
    "find_incident",
    "list_undelivered",
    "load_incident",
    "read_incidents",
    "resolve_action_id",
    "select_levels",
]
