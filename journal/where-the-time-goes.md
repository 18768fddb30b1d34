# Where the time of a full site goes

Topic: scale. One table for the main job at full size, beside the least time that the hardware could need. It says what to make faster next.

**The question,** which needs 32 cores that run nothing else: in `full-site`, are the machines busy, waiting, or held up by a few?
