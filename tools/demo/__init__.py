"""`make demo`: the main job on a local cluster, through a controller's crash."""
