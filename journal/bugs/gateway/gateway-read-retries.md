# A gateway's read retries saturated its link

Found by an independent tester (a model). At 50 Mbit/s a gateway never passed a large licence load, and at 8
Mbit/s every export failed.

**Cause.** A read of up to 4 MiB was repeated every 50 ms and failed after 2 s, even while its answer was
arriving.

**Fix.** A read is neither repeated nor failed while part of an answer arrives. A refusal or a disconnection
moves it to the next holder without waiting.

**Cost.** A read at a frozen holder waits 0.5 to 1 s instead of 50 ms.

**Tests.** `test_read_is_neither_repeated_nor_failed_while_its_answer_arrives`.
