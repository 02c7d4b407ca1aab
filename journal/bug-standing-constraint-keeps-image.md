# One standing constraint keeps a whole file of the index image

Reports: v4 core 10
Status: fixed

An independent tester (a model) filed one constraint without an end among 20,000 flights. Three days later the image still had them all. One such plan in 300,000 would add 150 GB a year.

**Cause.** A file was deleted only when its last record had ended.

**Fix.** It is deleted once at most 1/32 of its words are live. No rewrite is needed: the next load reads the few blocks with a live plan, and stores their records compactly. With 1/8, a start would compute an estimated 12% of the live records from blocks; with 1/32 it is 3%.

**Test.** `IndexImageTest.deletesFileOfEndedPlansBesideLastingOne`. The tester's script showed the bug on 0.4.0.
