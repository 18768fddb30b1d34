import os

os.environ["PATH"] += ":/usr/sbin:/sbin"  # as scripts/common.sh does
