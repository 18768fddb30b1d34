# The main job after the first fixes of 0.4.0

Topic: runs. `full-site-four-hosts` on one machine of 32 cores, after the fixes to the catalog, the route cache and the borders' targets.

**Question for a machine of 32 cores.** Does a full site still drain four hosts with no loss and no reset, and does it start as fast without huge pages? Eight cores cannot hold it.
