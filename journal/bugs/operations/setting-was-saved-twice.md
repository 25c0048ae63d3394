# A repeated signed setting was saved twice

**Found by** an independent tester (a model). A gateway with a full disk saved a setting and answered 503, and the other gateway saved it again. The command printed a frame that `roster log` did not list.

**Cause.** The route searched only the records after the request's arrival.

**Fix.** The change has the setting's digest as its id. A setting that is already in force is looked up in the index, or in the tail while the index lags.
`publish` therefore logs only what the log lacks. A repeat after 4,096 records, at a gateway whose index lags, still saves a copy, which has no effect.

**Test.** `test_repeated_setting_is_saved_once`.
