# `status` said nothing about another gateway's certificate

**Found by** an independent tester (a model), as a lead.

**Cause.** A gateway reports only its own certificate, and `status` printed the report of the first one that it could verify. So it showed neither an expired gateway, nor the second one's warning before that.

**Fix.** `status` asks each other gateway once, and adds a failed verification or that gateway's warning.

**Cost.** One request per gateway, and 1 s for each that does not answer.

**Test.** `test_status_reports_any_gateways_certificate`.
