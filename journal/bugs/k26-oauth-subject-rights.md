# K26: an OAuth subject had another principal's rights

Known from the documents, and confirmed by an independent model tester of guards and input.

A token whose subject was `root` had the rights of the bootstrap super user, and a subject `CN=operator` those of that certificate. All three mechanisms share the namespace `User:`.

A subject is now refused while a SCRAM user of its name exists, and, if client certificates are accepted, when it is a distinguished name. Creating such a SCRAM user closes the subject's connections. So a name belongs to one mechanism at a time.

A separate namespace such as `User:oauth:NAME` was rejected: after the upgrade, every denial for an OAuth user would silently stop applying, while allowances for `User:*` would stay.

Test: `OauthTest.subjectNeverGetsTheRightsOfAScramUserOrACertificate`. Cost: an application cannot use SCRAM and OAuth under one name at once. ACLs outlive a deleted SCRAM user, as in Kafka, and then apply to the subject of that name.
