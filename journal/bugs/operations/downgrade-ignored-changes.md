# An older release ran on newer data, and ignored its changes

**Found** by an independent tester (a model). After 0.2.0 was reinstalled without restoring a backup, every node started.
The licence table was the one from before the upgrade, the officers' actions were gone, and `status` listed no problem.

**Cause.** A gateway skips attachments of a later version, and the holders' format version had not risen with them.

**Fix.** The holders' format is version 3, which releases up to 0.3.0 refuse. A test keeps it at least as high as the
attachments' version. Data that 0.3.0 wrote is protected only once this release has opened it.

**Cost.** Going back needs the backup from before the upgrade.

**Test.** `test_first_write_makes_releases_without_its_attachment_version_refuse_the_database`.
