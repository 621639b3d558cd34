# WIRE3: `import --update` dropped an amendment, and called the policy unchanged

**Found by** a tester of the clients.

**How it showed.** A renewal at 150 was booked. A row then raised the running period to 150 too. The import succeeded, and a loss was paid 100.

**Cause.** The row was compared only with the last terms to be booked.

**Fix.** It is compared with all the terms from its start on. If any differ it is an amendment, and is refused as any other is once later terms are booked.

**Test.** `TestARowIsNotCalledUnchangedForTermsThatAreOnlyBooked`.
