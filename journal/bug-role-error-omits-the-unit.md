# Nothing said where a certificate has its role

**Found by** an independent tester (a model) who used OpenSSL certificates.

**Symptom.** A certificate with the role as its common name, or with two organizational units, got `has role "", expected "node"`.

**Fix.** The error names the rule and the certificate's units, and the manual has the rule. Accepting the common name was rejected: a CA that also issues
other certificates would then grant roles by accident.

**Test.** `TestInvalidDirectoriesAreRefused`.
