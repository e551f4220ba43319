# An exception's message could forge a log line

Suspected by an independent model tester.

**Symptom.** Line breaks in the message of a logged exception were written unchanged. No request that causes one is known.

**Cause.** The text pattern escaped only `%msg`.

**Fix.** In a stack trace, a line can start only with a tab or `Caused by:`.

**Tests.** `LoggingConfiguratorTest`.

**Cost.** A regular expression per logged exception.
