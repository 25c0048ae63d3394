# Smaller faults of the access commands

**Found by** an independent tester (a model), as leads, mostly from reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A full token table refused a revocation | A revoked entry is 18 bytes longer, and a version has 128 KiB | Such a version holds only its changes, and nodes keep the previous one | `test_full_token_table_blocks_no_revocation` |
| With a clock days off, `revoke` missed a certificate or blocked its successor | A revocation is a time | The command refuses if its clock is an hour from the gateway's | `test_revocation_is_refused_under_a_wrong_clock` |
| A directory issued certificates under an authority that another had replaced | `certify` read only its own files | It fetches the settings, and refuses | `test_directory_issues_nothing_under_an_authority_that_another_has_replaced` |
| `certify gateway-N` in a restored directory named the former host | It used the configuration from before the fetch | It uses the fetched one | `test_reissued_gateway_certificate_names_the_host_in_force` |
| `status` listed no problem for a revoked or absent radio | Only receivers' own reports counted | It lists the latest map's `radio_silent` receivers | `test_silent_radio_is_a_problem` |
| `provision` took no token | | `--token` | `test_provision_takes_a_token` |
| `package` shipped a revoked key silently | | A warning | `test_package_names_a_revoked_key` |
| An aggregator added with `--force` and no gateway never joined | It dials nobody, but the command said that its package spreads the change | The command says to run `publish` | |

Another independent tester (a model) found these faults in the first fixes:

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `token revoke` signed nothing while most holders were down | It required the settings in force, which such a gateway now withholds | It uses the directory's, as `revoke` does | `test_token_is_revoked_while_the_holders_are_down` |
| A running `watch -C` refused a new authority for good, and ignored later revocations | It read the trust once | It reads it at each handshake | `test_running_command_accepts_an_authority_that_is_added_later`, `test_running_command_follows_its_directorys_later_settings` |
| `certify NAME` stopped the maps without `--force` while most holders were down | It checked only if it had got the settings | It checks whenever it gets a status, and otherwise sends nothing without `--force` | `test_reissue_is_checked_while_the_holders_are_down` |
| A second directory's `authority add` silently replaced the first | A missing key counted as lost | That needs `--force` | `test_directory_issues_nothing_under_an_authority_that_another_has_replaced` |
| After such a replacement, `restore` revived the retired authority | A stage counted as ended only if its own successor had signed | The latest signer's stages win | `test_replaced_successor_does_not_revive_a_retired_authority` |
| One name with 1,150 tokens could not be revoked | The changes alone exceeded a version | They are split over several | `test_revocation_that_exceeds_one_version_is_split` |
