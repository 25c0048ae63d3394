# The spur audit made a regionally crowded band `ok`

**Found by** a tester (a model) of [that fix](spurs-saturate-maps.md), in fresh random worlds and then on running clusters. It was never released.

**How it showed.** 12 of 32 noisy receivers each heard a fifth of 96 adjacent carriers, which SOMP does not list, and three radios had five spurs each.
Of 100 maps, 0.5.0 had 100 `saturated`, the pooled reference 65, and the new code 29 and 30. Without the spurs it had 59.

**Cause.** An emitter that two or three receivers hear adds to their own weights' variance as a spur does. With spurs too, that variance passed the
audit's limit. The audit's scan has no local steps, so it shows less of such emitters. The limit had been chosen on the worlds that measured its cost.

**Fix.** The audit needs a receiver with an exact fit, as in the regression for which it was added. So bands with noise get the statuses of 0.5.0.
On running clusters, this band has 100 `saturated` maps again, and the noiseless band with spurs still has 8 of 200.

**Cost.** Spurs in a noisy band make as many maps `saturated` as in 0.5.0, which is the safer error. Without noise, very local emitters are still
treated as spurs: 41 such random worlds had 347 `saturated` frames instead of 561. The reference had 206, and no world fell over one frame below it.

**Test.** `test_regional_crowding_is_saturated_if_three_noisy_receivers_have_spurs` in `tests/recovery/test_crowding.py`.
