// Package promotionrecord is the controller leader's part in the verdict of the promotion that started the generation.
//
// A Keeper commits the record and the plan that the promoted nodes send, and amends the verdict when a returning disk or
// controller disproves it. Each amendment has an audit event. A disk that may hold a dropped write rejoins only after its
// export, or after an operator has confirmed the loss (rejoin.go).
package promotionrecord
