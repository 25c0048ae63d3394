# A flipped bit in the matrix's header stopped a receiver

**Found by.** An independent tester (a model). The receiver exited at every start, saying that its
directory belonged to another node.

**Cause.** No checksum covers the header's owner and version.

**Fix.** The state file holds both under a checksum. If it is intact, a header that disagrees is
damage, and the radio resends the matrix. The matrix's format is unchanged.

**Cost.** Two small files. A directory of an earlier release gets the first at its first commit.

**Tests.** `test_no_flipped_bit_of_a_header_stops_the_receiver_or_loses_a_measurement`.
