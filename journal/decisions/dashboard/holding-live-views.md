# A live view is held while the user chooses a link

**Problem.** A tester (a model) clicked a frequency in the live inspector, and opened another in 6 of 8 tries. Keyboard focus was lost
when its row left the list. Item tables already kept their row order under a moving pointer, but the inspector could not use that: its
rows belong to one map, and a kept row would be a false listing. That rule also ignored the focus, and anything that grew above a table.

| Option | Result |
|---|---|
| Extend the row order's hold to the inspector | Not built: it mixes the channels of several maps |
| Scroll to compensate for each shift | Not built: impossible at the top of a page, or when the row is gone |
| Hold only the list under the pointer | Not built: a panel or a note above it still moves it |
| Hold every live element of the view, with a label (kept) | 16 of 16 clicks opened the chosen frequency, on 36 receivers with about 15 changing channels a map. The row bookkeeping is deleted |

**When.** While the pointer or the keyboard focus is in a live table with links, or in the inspector. A whole panel would be too much: after
a click on Quarantine, the pointer rests in the panel whose state must change. An action's own refresh passes the hold.

**The timeout.** The old 3 s let rows move under a pointer that rested while its user read. Without any, a pointer left on a wall screen would stop the
alerts for good. It is 15 s. The keyboard focus has none, since nobody leaves it in a list by accident.

**Cost.** A held list is old. The header and the waterfall stay live. Touch has no hover, so a tap on a live list can still miss.

**Test.** `tests/gateway/test_dashboard_lists.py`.
