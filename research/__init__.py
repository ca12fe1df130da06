"""A vectorized model of federated training, for choosing the learning recipe. It is not part of the product."""
