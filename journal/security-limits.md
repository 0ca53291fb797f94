# Security limits that stay

An audit listed these. Each needs a privilege or a mistake that the manual names, and each has a test that is expected to fail.

| Limit | Why it is not fixed | Test |
| --- | --- | --- |
| Every local user controls a cluster without a secret. | A generated token would break every local client that follows the manual, and the local broker and node ports would stay open. A cluster secret closes Braid's ports. | `HttpServerTest` |
| An admin token makes nodes send GETs to any registry URL. | Only the status is reported, and that token already reads every topic. Restricting URLs once one has credentials would refuse a second registry without any. | `RegistryClientTest` |
| `--jvm-option` exposes secrets, and a read token sees a function's exception. | The environment is the documented place for credentials. A read token reads all rows anyway, and the dashboard needs the causes. | `JvmOptionSecretTest` |
| The cluster's authority has no name constraints. | It derives from the secret alone, so it cannot know the hosts. Browsers get a certificate of the operator's. | `SecretsTest` |
