# Four displays that misled

| Symptom | Cause | Fix |
|---|---|---|
| After a site change, an earlier emission's strongest receivers were drawn at their new sites, or not at all | The markers came from `/v1/fleet` | They come from the origin, which has the sites of its time |
| At margin 0, the quarantine of a receiver that was late in the latest map had no warning | One map decided that it does not contribute. With receivers late in turns, the quarantine stops the maps | Only an offline receiver is exempt from the warnings |
| In a window 1,400 px wide, the live Alerts view clipped the caveats | Its two tables needed more than the columns' minimum width | A larger minimum |
| `restore` called a discarded site or quiet level change a "change to incidents" | It had its own description of attachments | It shares that of `roster log` |

The tests are in `test_dashboard_fleet.py`, `test_dashboard_caveats.py` and `test_backup.py`.
