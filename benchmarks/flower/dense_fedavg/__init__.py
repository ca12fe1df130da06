"""Stock Flower FedAvg on the adapter of `sparsemerge bench`, without training."""
