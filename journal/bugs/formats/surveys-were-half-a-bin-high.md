# Surveys were half a bin high, and linear ones were empty

**Found by.** An independent tester (a model), for `soapy_power`.

**Symptom.** A carrier lay on its channel's lower edge. A `soapy_power --linear` survey had no occupied channel.

**Cause.** A row's low frequency was read as an edge. `soapy_power` (`psd.py`, `writer.py`) writes the first FFT bin's centre
there, and so does `rtl_power` (`csv_dbm`), which had the same error. Only `hackrf_sweep` writes an edge. Linear densities of
about 1e-12 were read as 0 dB.

**Fix.** Low is a centre, except in `hackrf_sweep`'s rows and in rows with one bin. Linear sweeps are converted. Levels that
can be either are refused. The last cell of an unterminated row counts only if it is negative, since a cut can remove an exponent.

**Cost.** A new dataset of an `rtl_power` survey starts half a bin lower than before. Existing datasets do not change.

**Tests.** `test_soapy_power_carrier_is_at_the_centre_of_its_channel` and the three after it, in `tests/simulation/test_survey.py`.
Two older tests there asserted the shifted frequencies, and now assert the true ones as strictly.
