# The noise floor failed with wide channels, and with a wide `--dc-width`

**Found by** an independent tester (a model). With 12.5 kHz channels and no carrier, 133 of 200 maps were `saturated` and 27 listed channels. `--dc-width 50kHz` cost 15 dB of sensitivity.

**Cause.** The floor came from blocks of at least 16 channels, here 200 kHz, while the threshold fell to 0.9 dB. Ignored channels entered the medians as zeros.

**Fix.** `sdr/noise_floor.py` uses a sliding median of at least 5 channels, without the ignored and the occupied ones. The threshold rises with the window's width, and the stated limit with it.

| Option | Result |
|---|---|
| Medians of FFT bins in 64 blocks | Not built. A block would be narrower than a 200 kHz channel, so any signal that fills one would be its own floor |
| Blocks of 3 channels, each with its neighbours' maximum | No false channel, but a weak channel between strong ones was its own floor (0 of 20 frames). On a slope the floor is up to 1.5 blocks too high |
| A sliding median | Exact on any slope. It needs the maximum only beside an edge or a gap |
| Its baseline over the remaining channels only | A `--dc-width` of 30% cut the passband's hump to under a quarter, so it passed as a signal in 10 of 40 frames |

**Cost.** The threshold rises by 0.3 dB at 12.5 kHz and 2.4 MS/s, 1.5 dB at 50 kHz and 4 dB from 100 kHz, where a ripple is as narrow as a channel.
That is of signal plus noise. A second tester (a model) measured the stated limit 7.8 dB higher with 100 kHz channels. A radio cannot tell a weaker carrier from a ripple.

**Tests.** `test_passband_passes_no_channel_often`, `test_dc_width_costs_no_sensitivity`, `test_occupied_neighbours_do_not_mask_a_weak_channel`.
