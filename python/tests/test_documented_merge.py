"""The code under "Merging and serving" in docs/python-api.md."""

import re
from unittest import mock

import peft
import pytest
import torch
import transformers
from consortium import REPOSITORY
from member_runs import TOKENS
from tiny_models import SIZES


@pytest.mark.parametrize(
    "options",
    [{"target_modules": ["lm_head"]}, {"target_modules": ["embed_tokens"]}, {"layer_replication": [(0, 2), (1, 2)]}],
    ids=["tied head", "tied embedding", "replicated layer"],
)
def test_documented_merge_preserves_the_logits(tmp_path, monkeypatch, options):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")  # Old releases of PEFT look for a local directory's name on the hub.
    transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES, tie_word_embeddings=True)).save_pretrained("base")
    config = peft.LoraConfig(task_type="CAUSAL_LM", init_lora_weights=False, **options)
    model = peft.get_peft_model(transformers.AutoModelForCausalLM.from_pretrained("base"), config)
    model.save_pretrained("exported", save_embedding_layers=False)
    page = (REPOSITORY / "docs" / "python-api.md").read_text()
    code = re.search(r"## Merging and serving.*?```python\n(.*?)```", page, re.DOTALL)[1]

    with mock.patch.object(transformers.AutoTokenizer, "from_pretrained"):
        exec(code, {})

    merged_model = transformers.AutoModelForCausalLM.from_pretrained("merged")
    torch.testing.assert_close(merged_model(TOKENS).logits, model(TOKENS).logits, rtol=0, atol=1e-4)
