# The whole fleet

Topic: runs. Twelve sites and 30,000 customers, on one machine and on 1,000.

## On 1,000 machines

**The question.** Do twelve sites that share VPNs stay right, and as fast as one, while all are patched at peak, through crashes and with one site cut off?
One machine cannot carry them even at rest, and fewer machines carry fewer sites.

`two-half-sites-small-machines` goes first, on 85: does a site with borders come through a cut on separate machines at all?
