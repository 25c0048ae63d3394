# Old rows passed for live ones in the dashboard

**Found** by an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A resting pointer froze the alert feed, and buried a map's channels | Every hovered table held its rows | Only lists do, under a moving pointer and with a label |
| A late selection stayed after Go live | A click selected its map whenever its request ended | A later choice cancels it |
| Typed frequencies stayed without applying | Only Enter applied them, and only a changed view rewrote them | Leaving the field applies it, and the fields then show the view |
| Print had 200 rows | It printed the loaded page | It loads every page first |

**Cost.** Print refuses lists of over 20,000 rows.

**Test.** `tests/gateway/test_dashboard_currency.py`.
