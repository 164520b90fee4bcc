# Bugs 1703, 1704, 1708 and 1711: a pod's lines lost its fields

- **Found by** the independent test of sources, run by a model.
- **1703.** A controller that logs the `namespace` and `pod` of its object left its own `namespace:`, as `complete`, since an event's field hid the path's. In a container's envelope such a field now counts like a pair in a message:
  a filter matches both values, and `--by` takes the path's. Letting the path win alone would have ended the filters on the logged value that work in 0.4.0. The groups of `path_pattern` stay labels, which a field overrides.
- **1704.** The rotations of a container named `backup` were taken for an `olddir`. A directory in the kubelet's layout is none.
- **1708.** `path_pattern` saw a kept log's path below `.insitu-kept`. It now sees the original one.
- **1711.** Kubernetes cuts a generated name's prefix at 58 characters, which removed the dash before the suffix. A name of 63 characters now loses what is left of both suffixes.
- **Cost.** Each index is built again.
- **Tests.** The four scripts, and `pods_of_a_deployment_with_a_name_of_any_length_have_one_service`.
