# D44: a question with blank arguments stopped its owner's stream for good

**Found by** someone whom the record does not name.

**How it showed.** Anyone who may ask on a contract signed a question whose arguments were empty or only spaces, and a lying validator carried it. It became final. Every honest node's stream then broke off at it, and a stream can leave no result out.

**Cause.** The API wants an object, but the hall reads blank arguments as `{}`, and seals them as they were signed. Those are not JSON, so a node could not write the result. The TypeScript and Python verifiers could not read spaces either.

**Fix.** Nodes and all three SDKs show blank arguments as `{}`, as the hall reads them.

**Tests.** `TestBlankArgumentsCannotStopTheOwnersStream`, and the tests of "blank arguments" in TypeScript and Python.

**Cost.** None.
