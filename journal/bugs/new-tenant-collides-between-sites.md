# `perch apply` let a customer pass to another tenant with a target that its old tenant uses in another site

Bug PE4. Fixed. Effect: isolation.

**Found by** an independent check of the promises, PE4.

**How it showed.** The apply exited 0, and `perch check` then found the collision.

**Cause.** The check between sites looked only at targets that were new to a site.

**Fix.** It looks at those that are new to a tenant there.

**Test.** `tests/interop/test_new_tenant_collides_between_sites.py`.

**Cost.** To rename a tenant, change all its sites in one apply.
