# The admin API executed requests with unknown fields

Reproducer: `admin-api-ignores-unknown-input`. Found by an independent model tester of guards and input.

**Symptom.** `{"dryRun": true}` or `?dryRun=true` on a deletion was answered with 200, and the topic was gone.

**Cause.** Only routes that needed a body parsed it. The query was dropped, and scalars were coerced.

**Fix.** A route refuses fields unless it parses them. A query string, a repeated field, a fraction or string for a number or boolean, and an unknown setting to reset are errors.

**Tests.** `ControllerServerTest#badRequestGetsAnErrorThatNamesTheCause`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** A client that sent numbers as strings now gets 400.
