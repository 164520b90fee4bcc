# Bug 1711: each pod of a Deployment with a name of 47 or more characters has a service of its own

- **Found by** the independent test of sources, run by a model.
- **Symptom.** The service's name found no lines, as `complete`, since its three pods had three services.
- **Cause.** Kubernetes cuts a generated name's prefix at 58 characters, which removed the dash that `derive_service` needed before the suffix.
- **Fix.** A name of 63 characters loses what is left of both suffixes.
- **Test.** `sources/long_deployment_name_keeps_suffix.py`. Also `pods_of_a_deployment_with_a_name_of_any_length_have_one_service`.
