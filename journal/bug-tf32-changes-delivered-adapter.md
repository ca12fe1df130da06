# TF32 rounded the delivered adapter

**Found by** an independent model that tested the trainers.

**How it showed.** By the code, and then with products that a test truncates to 10 bits. No GPU was used.

**Cause.** The coordinate map's last application used the caller's precision of float32 products.

**Fix.** It uses float64.

**Test.** `test_delivered_weights_equal_the_export_with_tf32`.
