import torch
from tiny_models import VOCABULARY_SIZE, create_model

from sparsemerge.simulation.member_batching import Batch, BatchedTrainer, OptimizerState
from sparsemerge.simulation.shared_model import prepare_shared_model
from sparsemerge.training.kernels import pack_frozen_layers
from sparsemerge.training.layout import AdapterLayout

ADAM_BETAS = (0.7, 0.9)
LEARNING_RATE = 1e-2


def train_with_pytorch(model, batches):
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(parameters, LEARNING_RATE, ADAM_BETAS, weight_decay=0)
    for tokens in batches:
        optimizer.zero_grad()
        model(input_ids=tokens, labels=tokens).loss.backward()
        optimizer.step()


def test_batched_members_equal_separate_pytorch_training(base_directory):
    torch.manual_seed(0)
    tokens = torch.randint(VOCABULARY_SIZE, (3, 4, 2, 17))  # step, member, sequence, position
    shared_model = create_model(base_directory)
    prepare_shared_model(shared_model)
    pack_frozen_layers(shared_model, torch.float32, 128)
    layout = AdapterLayout(shared_model)
    initial = layout.get_values()
    adapters = initial.repeat(4, 1)
    states = [OptimizerState.from_vector(torch.zeros(2 * len(initial) + 1), ADAM_BETAS) for _ in adapters]
    for step_tokens in tokens:
        batch = Batch(step_tokens.flatten(0, 1))
        BatchedTrainer(shared_model, layout).run_step(adapters, states, batch, [LEARNING_RATE] * 4)

    for member_index, adapter in enumerate(adapters):
        model = create_model(base_directory)
        AdapterLayout(model).load_values(initial)
        train_with_pytorch(model, tokens[:, member_index])
        expected = AdapterLayout(model).get_values()
        assert (adapter - expected).norm() < 1e-3 * (expected - initial).norm()


def test_bfloat16_shared_model_reports_the_float32_loss(base_directory):
    torch.manual_seed(0)
    model = create_model(base_directory, init_lora_weights=False)
    values = AdapterLayout(model).get_values()
    tokens = torch.randint(VOCABULARY_SIZE, (8, 33))
    expected = torch.stack([model(input_ids=row[None], labels=row[None]).loss for row in tokens]).detach()
    prepare_shared_model(model)
    model.to(torch.bfloat16)
    pack_frozen_layers(model, torch.bfloat16, 128)
    losses = BatchedTrainer(model, AdapterLayout(model)).evaluate_batch(values, Batch(tokens))
    torch.testing.assert_close(losses, expected, atol=0.02, rtol=0)
